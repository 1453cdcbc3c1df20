package dev.abreast.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProviderTest {
  private static final String ISSUER = "https://id.example";

  @TempDir Path folder;
  private Instant now = Instant.ofEpochSecond(1000);
  private RSAKey rsa;
  private JWK ec;
  private Path file;
  private Provider provider;
  private Tokens tokens;

  @BeforeEach
  void publishOneKey() throws Exception {
    rsa = new RSAKeyGenerator(2048).keyID("rsa").generate();
    ec = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
    file = folder.resolve("keys.json");
    publish(rsa);
    trust(file.toString(), null);
  }

  @Test
  void aTokenIsAConsolesWhateverItClaims() throws Exception {
    Grant grant = tokens.verify(token(rsa, "at+jwt", Map.of("role", "admin", "carrier", "bolt")));
    assertThat(grant.role()).isEqualTo(Role.CONSOLE);
    assertThat(grant.subject()).isEqualTo(ISSUER + " ann");
    assertThat(grant.caller().claims()).containsEntry("carrier", "bolt");
  }

  @Test
  void theOperatorMayNameAClaimForTheRole() throws Exception {
    trust(file.toString(), "groups");
    assertThat(
            tokens
                .verify(token(rsa, "JWT", Map.of("groups", List.of("staff", "write", "read"))))
                .role())
        .isEqualTo(Role.WRITE);
    assertThat(tokens.verify(token(rsa, "JWT", Map.of("role", "admin"))).role())
        .isEqualTo(Role.CONSOLE);
  }

  @Test
  void issuerAudienceTypeExpiryAndKeyMustAllFit() throws Exception {
    assertRefused(token(rsa, "JWT", Map.of("iss", "https://other.example")));
    assertRefused(token(rsa, "JWT", Map.of("aud", "billing")));
    assertRefused(token(rsa, "JWT", Map.of("aud", List.of())));
    assertRefused(token(rsa, "JWT", Map.of("exp", 999)));
    assertRefused(token(rsa, "logout+jwt", Map.of()));
    assertRefused(token(new RSAKeyGenerator(2048).keyID("rsa").generate(), "JWT", Map.of()));

    var byPublicKey =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims(Map.of("role", "read")));
    byPublicKey.sign(new MACSigner(rsa.toPublicKey().getEncoded()));
    assertRefused(byPublicKey.serialize());
  }

  @Test
  void keysRotateAndABrokenFileChangesNothing() throws Exception {
    assertRefused(token(ec, "JWT", Map.of()));
    publish(ec);
    provider.refresh();
    Files.writeString(file, "{\"keys\":");
    provider.refresh();
    assertThat(tokens.verify(token(ec, "JWT", Map.of())).role()).isEqualTo(Role.CONSOLE);
    assertRefused(token(rsa, "JWT", Map.of()));
    assertThatThrownBy(() -> trust(file.toString(), null)).hasMessageContaining("keys.json");
  }

  @Test
  void aUrlIsFetchedAgainForAnUnknownKeyButNotForEach() throws Exception {
    var fetches = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          fetches.incrementAndGet();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(Files.readString(file).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      trust("http://localhost:" + server.getAddress().getPort() + "/keys", null);
      provider.refresh();
      var _ = tokens.verify(token(rsa, "JWT", Map.of()));
      publish(rsa, ec);
      for (int i = 0; i < 5; i++) {
        assertRefused(token(ec, "JWT", Map.of()));
        provider.refresh();
      }
      assertThat(fetches).hasValue(1);
      now = now.plusSeconds(2);
      provider.refresh();
      var _ = tokens.verify(token(ec, "JWT", Map.of()));

      publish(ec);
      now = now.plusSeconds(60);
      provider.refresh();
      assertRefused(token(rsa, "JWT", Map.of()));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aKeyThatCannotBeReadIsLeftOutAlone() throws Exception {
    String odd = "{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AA\",\"y\":\"AA\"}";
    Files.writeString(file, "{\"keys\":[" + odd + "," + ec.toPublicJWK() + "]}");
    provider.refresh();
    assertThat(tokens.verify(token(ec, "JWT", Map.of())).role()).isEqualTo(Role.CONSOLE);
    assertRefused(token(rsa, "JWT", Map.of()));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anAnswerThatNeverEndsIsGivenUpAndNoTokenIsBlamed() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          while (true) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(100_000_000);
          }
        });
    server.start();
    try {
      trust("http://localhost:" + server.getAddress().getPort() + "/keys", null);
      provider.refresh();
      assertThatThrownBy(() -> tokens.verify(token(rsa, "JWT", Map.of())))
          .isInstanceOfSatisfying(
              AbreastException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void keysNeverComeOverANetworkInTheClear() {
    assertThatThrownBy(() -> trust("http://id.example/keys", null)).hasMessageContaining("https");
  }

  private void publish(JWK... keys) throws Exception {
    Files.writeString(file, new JWKSet(List.of(keys)).toString());
  }

  @Test
  void aRoleMayComeFromANestedClaim() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).keyID("nested").generate();
    Path file = Files.writeString(folder.resolve("nested.json"), new JWKSet(key).toString());
    String token =
        token(
            key,
            "JWT",
            Map.of(
                "realm",
                Map.of("roles", List.of("other", "admin")),
                "apps",
                Map.of("my.app", Map.of("roles", "admin")),
                "https://a.example/roles",
                "admin"));
    for (String path : List.of("realm.roles", "apps.my.app.roles", "https://a.example/roles")) {
      trust(file.toString(), path);
      assertThat(tokens.verify(token).role()).as(path).isEqualTo(Role.ADMIN);
    }
    for (String path :
        List.of("realm", "roles", "realm.", ".roles", "realm.roles.admin", "sub.roles")) {
      trust(file.toString(), path);
      assertThat(tokens.verify(token).role()).as(path).isEqualTo(Role.CONSOLE);
    }
  }

  private void trust(String keys, String roleClaim) throws Exception {
    provider = new Provider(new Provider.Options(keys, ISSUER, roleClaim), () -> now);
    Secret secret =
        Secret.read(Files.writeString(folder.resolve("secret"), "one secret of enough length"));
    tokens = new Tokens(secret, null, "abreast", provider, () -> now);
  }

  private static JWTClaimsSet claims(Map<String, Object> others) throws Exception {
    var claims =
        new HashMap<String, Object>(
            Map.of("iss", ISSUER, "aud", List.of("mail", "abreast"), "sub", "ann", "exp", 2000));
    claims.putAll(others);
    return JWTClaimsSet.parse(claims);
  }

  private static String token(JWK key, String type, Map<String, Object> others) throws Exception {
    JWSAlgorithm algorithm = key instanceof RSAKey ? JWSAlgorithm.RS256 : JWSAlgorithm.ES256;
    var header =
        new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).type(new JOSEObjectType(type));
    var token = new SignedJWT(header.build(), claims(others));
    token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
    return token.serialize();
  }

  private void assertRefused(String token) {
    assertThatThrownBy(() -> tokens.verify(token)).hasMessageContaining("not valid");
  }
}
