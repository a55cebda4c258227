package io.epochlog.client.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CheckpointSessionTest {
  private final DescribeLogResponse.Builder log =
      DescribeLogResponse.newBuilder().setLogId(new UUID(0, 1).toString());

  @Test
  void commitAfterTheFetchOfTheHeadShowsAnotherWriter() {
    CheckpointSession session = new CheckpointSession(this::answerRequest, log.build(), "run", 1);
    Checkpoint head = session.fetchHead(1).checkpoint();
    session.verifyHead(head);

    log.getHeadBuilder().setEpoch(1);

    assertThatThrownBy(() -> session.verifyHead(head))
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.ALREADY_EXISTS));
  }

  private Response answerRequest(Request.Builder request) {
    if (request.hasVerifyRestore()
        && request.getVerifyRestore().getId().getEpoch() < log.getHead().getEpoch()) {
      throw new RpcException(ErrorCode.FAILED_PRECONDITION, "the restored state is outdated");
    }
    return Response.newBuilder().setDescribeLog(log).build();
  }
}
