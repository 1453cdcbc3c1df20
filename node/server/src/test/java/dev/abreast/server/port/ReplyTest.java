package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.MemoryCharge;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import org.junit.jupiter.api.Test;

class ReplyTest {
  @Test
  void aCommitThatHasAppliedIsNeverCalledOverloaded() {
    Reply applied = Reply.of(Response.of(Protocol.NO_ID, new Committed(1, 1)), MemoryCharge.NONE);
    assertThat(applied.ifNoRoom().code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    assertThat(Reply.json(new byte[0]).ifNoRoom().code()).isEqualTo(ErrorCode.OVERLOADED);
  }
}
