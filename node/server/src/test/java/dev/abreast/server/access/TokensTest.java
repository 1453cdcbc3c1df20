package dev.abreast.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.abreast.model.AbreastException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
  @TempDir Path folder;
  private Instant now = Instant.ofEpochSecond(1000);
  private Tokens tokens;

  @BeforeEach
  void makeTokens() throws Exception {
    tokens = tokensFor("one secret of enough length");
  }

  @Test
  void aSecondSecretsTokensAreAcceptedButNotMade() {
    Secret first = Secret.random();
    Secret second = Secret.random();
    var both = new Tokens(first, second, null, null, () -> now);
    Function<Secret, String> mint =
        secret ->
            new Tokens(secret, () -> now).mint(Role.ADMIN, "ann", Duration.ofHours(1), Map.of());
    assertThat(both.verify(mint.apply(first)).role()).isEqualTo(Role.ADMIN);
    assertThat(both.verify(mint.apply(second)).role()).isEqualTo(Role.ADMIN);
    assertThatThrownBy(() -> both.verify(mint.apply(Secret.random())))
        .hasMessageContaining("not valid");
    assertThat(both.mint(Role.ADMIN, "ann", Duration.ofHours(1), Map.of()))
        .isEqualTo(mint.apply(first));
  }

  @Test
  void aTokenGivesItsRoleUntilItExpires() {
    String token = tokens.mint(Role.WRITE, "backend", Duration.ofSeconds(60), Map.of("depot", 7L));
    assertThat(tokens.verify(token))
        .isEqualTo(
            Grant.of(
                Role.WRITE,
                "backend",
                Map.of("depot", 7L, "role", "write", "sub", "backend", "exp", 1060L),
                1_060_000));
    now = now.plusSeconds(61);
    assertRefused(token);
  }

  @Test
  void aBackendWithTheReadKeyMintsReadTokensAndNoOthers() throws Exception {
    assertThat(
            tokens
                .verify(signedWithReadKey(Map.of("role", "read", "sub", "ann", "exp", 2000)))
                .role())
        .isEqualTo(Role.READ);
    assertRefused(signedWithReadKey(Map.of("role", "admin", "sub", "ann", "exp", 2000)));
  }

  @Test
  void aBackendsClockMayBeAheadButNoTokenOutlivesItsExpiry() throws Exception {
    var _ =
        tokens.verify(
            signedWithReadKey(Map.of("role", "read", "sub", "a", "exp", 2000, "nbf", 1059)));
    assertRefused(signedWithReadKey(Map.of("role", "read", "sub", "a", "exp", 2000, "nbf", 1061)));
    assertRefused(signedWithReadKey(Map.of("role", "read", "sub", "a", "exp", 999)));
  }

  @Test
  void anAccessTokenMayNameItsType() throws Exception {
    var header = new JWSHeader.Builder(JWSAlgorithm.HS256).type(new JOSEObjectType("at+jwt"));
    var claims = JWTClaimsSet.parse(Map.of("role", "read", "sub", "ann", "exp", 2000));
    var token = new SignedJWT(header.build(), claims);
    token.sign(new MACSigner(tokens.signingKey(Role.READ)));
    assertThat(tokens.verify(token.serialize()).role()).isEqualTo(Role.READ);
  }

  @Test
  void aNodeThatHasAnAudienceRefusesTokensForOthers() throws Exception {
    String other = tokens.mint(Role.READ, "ann", Duration.ofDays(1), Map.of("aud", "staging"));
    assertThat(tokens.verify(other).role()).isEqualTo(Role.READ);

    tokens = new Tokens(Secret.read(folder.resolve("secret")), null, "live", null, () -> now);
    assertRefused(other);
    for (var claims : List.<Map<String, Object>>of(Map.of("aud", "live"), Map.of())) {
      String token = tokens.mint(Role.READ, "ann", Duration.ofDays(1), claims);
      assertThat(tokens.verify(token).role()).isEqualTo(Role.READ);
    }
  }

  @Test
  void aTokenNeedsEveryClaim() throws Exception {
    assertRefused(signedWithReadKey(Map.of("role", "read", "sub", "ann")));
    assertRefused(signedWithReadKey(Map.of("role", "read", "exp", 2000)));
    assertRefused(signedWithReadKey(Map.of("sub", "ann", "exp", 2000)));
  }

  @Test
  void aClaimIsExactOrItsTokenIsRefused() throws Exception {
    assertThat(
            tokens
                .verify(withClaims("'exp':2000,'sim':9007199254740993,'n':{'$int':'5'},'rate':0.1"))
                .caller()
                .claims())
        .containsEntry("sim", 9007199254740993L)
        .containsEntry("n", 5L)
        .containsEntry("rate", 0.1);
    for (String rounded :
        List.of("89014103211118510720", "[{'a':9007199254740993.0}]", "'\\ud800'")) {
      assertRefused(withClaims("'exp':2000,'sim':" + rounded));
    }
  }

  @Test
  void aDecimalThatWouldPassForAnotherIsRefused() throws Exception {
    for (String rounded :
        List.of(
            "1234567890.1234567891", "{'iat':0.10000000000000001}", "1e-400", "1e-9999999999")) {
      assertRefused(withClaims("'exp':2000,'site':" + rounded));
    }
    String exact =
        "'exp':2000,'iat':999.123456789012345678,'at':[1.50,-0.0,2e3,0.30000000000000004]";
    assertThat(tokens.verify(withClaims(exact)).caller().claims())
        .containsEntry("at", List.of(1.5, -0.0, 2000.0, 0.1 + 0.2));
  }

  @Test
  void anExpiryLongAgoDoesNotWrapAround() throws Exception {
    assertRefused(withClaims("'exp':-9300000000000000"));
  }

  private String withClaims(String json) throws Exception {
    var payload = new Payload(("{'role':'read','sub':'ann'," + json + "}").replace('\'', '"'));
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), payload);
    token.sign(new MACSigner(tokens.signingKey(Role.READ)));
    return token.serialize();
  }

  @Test
  void anExpiryInMillisecondsDoesNotMakeATokenEverlasting() throws Exception {
    String token = signedWithReadKey(Map.of("role", "read", "sub", "ann", "exp", 1799000900000L));
    assertThatThrownBy(() -> tokens.verify(token)).hasMessageContaining("milliseconds");
  }

  @Test
  void unsignedForeignAndMalformedTokensAreRefused() throws Exception {
    assertRefused(
        new PlainJWT(JWTClaimsSet.parse(Map.of("role", "read", "sub", "ann", "exp", 2000)))
            .serialize());
    assertRefused(
        tokensFor("another cluster's secret").mint(Role.READ, "ann", Duration.ofDays(1), Map.of()));
    assertRefused("");
    assertRefused("bnVsbA.bnVsbA.bnVsbA");
  }

  @Test
  void aSecretReadsTheSameWithALineEndAndMustBeLongEnough() throws Exception {
    assertThat(tokensFor("one secret of enough length\r\n").signingKey(Role.READ))
        .isEqualTo(tokens.signingKey(Role.READ));
    assertThatThrownBy(() -> tokensFor("short")).hasMessageContaining("16 or more");
  }

  private Tokens tokensFor(String secret) throws Exception {
    return new Tokens(Secret.read(Files.writeString(folder.resolve("secret"), secret)), () -> now);
  }

  private String signedWithReadKey(Map<String, Object> claims) throws Exception {
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), JWTClaimsSet.parse(claims));
    token.sign(new MACSigner(tokens.signingKey(Role.READ)));
    return token.serialize();
  }

  private void assertRefused(String token) {
    assertThatThrownBy(() -> tokens.verify(token))
        .isInstanceOf(AbreastException.class)
        .hasMessageContaining("not valid");
  }
}
