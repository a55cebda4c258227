// Times a barrier in which STREAMS blobs each append BYTES, with and without a write-ahead file.
// Usage: write-ahead separate|shared STREAMS BYTES ROUNDS, in an empty directory.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int stream_count, round_count, shared, log_file;
static size_t append_bytes;
static char *group;
static pthread_barrier_t barrier;

static double read_clock_ms(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int create_file(long index) {
  char name[32];
  snprintf(name, sizeof name, "%ld.blob", index);
  return open(name, O_CREAT | O_TRUNC | O_WRONLY | O_DIRECT, 0600);
}

static void append_durably(int file, const char *bytes, size_t length) {
  if (write(file, bytes, length) != (ssize_t)length || fdatasync(file)) abort();
}

// With a shared file, a blob is written after the acknowledgement, in pieces of 1 MiB or more.
static void *run_stream(void *argument) {
  long index = (long)argument;
  int file = create_file(index);
  size_t capacity = append_bytes + (1 << 20), pending_bytes = 0;
  char *bytes = memset(aligned_alloc(4096, capacity), index + 1, capacity);
  for (int round = 0; round < round_count; round++) {
    pthread_barrier_wait(&barrier);
    if (shared) memcpy(group + index * append_bytes, bytes, append_bytes);
    else append_durably(file, bytes, append_bytes);
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    pending_bytes += append_bytes;
    if (shared && (pending_bytes >= 1 << 20 || round == round_count - 1)) {
      append_durably(file, bytes, pending_bytes);
      pending_bytes = 0;
    }
  }
  return NULL;
}

static int compare_doubles(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

int main(int count, char **arguments) {
  if (count != 5) return 2;
  shared = !strcmp(arguments[1], "shared");
  stream_count = atoi(arguments[2]);
  append_bytes = atol(arguments[3]);
  round_count = atoi(arguments[4]);
  group = aligned_alloc(4096, stream_count * append_bytes);
  log_file = create_file(-1);
  pthread_barrier_init(&barrier, NULL, stream_count + 1);
  pthread_t threads[stream_count];
  for (long i = 0; i < stream_count; i++) pthread_create(&threads[i], NULL, run_stream, (void *)i);
  double latencies[round_count];
  for (int round = 0; round < round_count; round++) {
    usleep(20000);
    double start = read_clock_ms(CLOCK_MONOTONIC);
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    if (shared) append_durably(log_file, group, stream_count * append_bytes);
    latencies[round] = read_clock_ms(CLOCK_MONOTONIC) - start;
    pthread_barrier_wait(&barrier);
  }
  for (int i = 0; i < stream_count; i++) pthread_join(threads[i], NULL);
  qsort(latencies, round_count, sizeof(double), compare_doubles);
  printf("p50 %.2f ms, CPU %.2f ns a byte\n", latencies[round_count / 2],
         read_clock_ms(CLOCK_PROCESS_CPUTIME_ID) * 1e6 / round_count / stream_count / append_bytes);
}
