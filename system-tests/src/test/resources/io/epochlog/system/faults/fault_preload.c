// Loaded into each node with LD_PRELOAD. It injects clock and disk faults, and sends the node's
// connections through FaultProxy, without privileges. FaultControl.java writes the control file.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

// In the order of FaultControl.Setting.
struct control {
  int64_t source_index, proxy_port, clock_offset_seconds, disk_full, sync_delay_millis, sync_failure;
};

static const struct control NO_FAULTS;
static const volatile struct control *control = &NO_FAULTS;
static char data_directory[PATH_MAX];

#define DECLARE_NEXT(name)      \
  static __typeof__(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

// A node's working directory holds its control file and its data directory.
__attribute__((constructor)) static void map_control_file(void) {
  int file = open("fault-control", O_RDONLY);
  if (file >= 0 && getcwd(data_directory, sizeof data_directory - sizeof "/data")) {
    strcat(data_directory, "/data");
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, file, 0);
    close(file);
  }
}

static int is_data_file(int file) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 &&
         strncmp(path, data_directory, strlen(data_directory)) == 0;
}

static int fail_with(int error) {
  errno = error;
  return -1;
}

static int is_disk_full(int file) { return control->disk_full && is_data_file(file); }

static int sync_file(int (*sync_function)(int), int file) {
  if (control->sync_delay_millis) usleep(control->sync_delay_millis * 1000);
  return control->sync_failure ? fail_with(EIO) : sync_function(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  DECLARE_NEXT(clock_gettime);
  int result = next(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_seconds;
  return result;
}

ssize_t write(int file, const void *bytes, size_t count) {
  DECLARE_NEXT(write);
  return is_disk_full(file) ? fail_with(ENOSPC) : next(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  DECLARE_NEXT(pwrite64);
  return is_disk_full(file) ? fail_with(ENOSPC) : next(file, bytes, count, offset);
}

int statvfs64(const char *path, struct statvfs64 *statistics) {
  DECLARE_NEXT(statvfs64);
  int result = next(path, statistics);
  if (control->disk_full) statistics->f_bavail = statistics->f_bfree = 0;
  return result;
}

int fsync(int file) {
  DECLARE_NEXT(fsync);
  return sync_file(next, file);
}

int fdatasync(int file) {
  DECLARE_NEXT(fdatasync);
  return sync_file(next, file);
}

// Connects to the proxy instead, from the address 127.(source_index + 1).(port / 256).(port % 256).
int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
  DECLARE_NEXT(connect);
  if (!control->proxy_port || address.__sockaddr__->sa_family != AF_INET) {
    return next(socket, address, length);
  }
  struct sockaddr_in proxy = *address.__sockaddr_in__, source = {.sin_family = AF_INET};
  source.sin_addr.s_addr =
      htonl(127u << 24 | (control->source_index + 1) << 16 | ntohs(proxy.sin_port));
  proxy.sin_port = htons(control->proxy_port);
  return bind(socket, &source, sizeof source) ? -1 : next(socket, &proxy, sizeof proxy);
}
