package io.epochlog.connector.valkey;

class RedisSinkTest extends ValkeySinkTest {
  @Override
  String getProduct() {
    return "redis";
  }
}
