package io.epochlog.connector.format;

import io.epochlog.connector.text.JsonText;

/** Iterates over the members of a valid JSON object, without parsing their values. */
final class JsonMembers {
  /** Receives the indexes of a member. The name has its quotes. */
  interface MemberVisitor {
    void visitMember(int nameStart, int nameEnd, int valueStart, int valueEnd);
  }

  private JsonMembers() {}

  /** Visits nothing if {@code json[start, end)} is no object. */
  static void visitMembers(byte[] json, int start, int end, MemberVisitor visitor) {
    int index = JsonDecoder.trimStart(json, start, end);
    if (index == end || json[index] != '{') {
      return;
    }
    index = JsonDecoder.trimStart(json, index + 1, end);
    while (index < end && json[index] == '"') {
      int nameEnd = JsonText.findValueEnd(json, index, end);
      int colonIndex = JsonDecoder.trimStart(json, nameEnd, end);
      int valueStart = JsonDecoder.trimStart(json, colonIndex + 1, end);
      int valueEnd = JsonText.findValueEnd(json, valueStart, end);
      visitor.visitMember(index, nameEnd, valueStart, valueEnd);
      index = JsonDecoder.trimStart(json, JsonDecoder.trimStart(json, valueEnd, end) + 1, end);
    }
  }
}
