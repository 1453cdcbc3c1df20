package dev.abreast.server.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mints and checks client tokens: HS256 JWTs with {@code role}, {@code sub} and {@code exp}.
 *
 * <p>Each role has its own signing key, so a backend that holds the key for {@code read} can make
 * no other token, and can't pose as a node. Safe for any thread.
 */
@SuppressWarnings("JavaUtilDate") // The JWT library speaks Date.
public final class Tokens {
  private static final int MAX_TOKEN_CHARS = 8192;

  /** The years 2020 to 2100 in milliseconds. Such an {@code exp} would never come, in seconds. */
  private static final long MISTAKEN_EXP_FROM = 1_577_836_800_000L;

  private static final long MISTAKEN_EXP_TO = 4_102_444_800_000L;

  /** A backend's clock may be ahead of the node's. There is no leeway on {@code exp}. */
  private static final int NOT_BEFORE_LEEWAY_SECONDS = 60;

  private final Secret secret;
  private final InstantSource clock;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  public Tokens(Secret secret, InstantSource clock) {
    this.secret = secret;
    this.clock = clock;
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(null, Set.of("role", "sub", "exp")) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
    claims.setMaxClockSkew(NOT_BEFORE_LEEWAY_SECONDS);
    processor.setJWSTypeVerifier((_, _) -> {});
    processor.setJWTClaimsSetVerifier(claims);
    processor.setJWTClaimsSetAwareJWSKeySelector((header, claimed, _) -> keysFor(header, claimed));
  }

  /** The key for one role. Its text, as it stands, is the HS256 secret. */
  public String signingKey(Role role) {
    return HexFormat.of().formatHex(secret.derive("abreast token 1 " + role.claim()));
  }

  public String mint(Role role, String subject, Duration lifetime) {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .claim("role", role.claim())
            .subject(subject)
            .expirationTime(Date.from(clock.instant().plus(lifetime)))
            .build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      token.sign(new MACSigner(signingKey(role)));
    } catch (JOSEException e) {
      throw new IllegalStateException("a derived key is always long enough", e);
    }
    return token.serialize();
  }

  /** Returns what the token allows, or throws {@code unauthorized}. */
  public Grant verify(String token) {
    if (token.length() > MAX_TOKEN_CHARS) {
      throw unauthorized("it is longer than " + MAX_TOKEN_CHARS + " characters");
    }
    try {
      JWTClaimsSet claims = processor.process(SignedJWT.parse(token), null);
      return new Grant(rolesIn(claims).getFirst(), expiresMillis(claims));
    } catch (BadJOSEException | JOSEException e) {
      throw unauthorized(String.valueOf(e.getMessage()));
    } catch (ParseException | RuntimeException e) {
      // The library reports some malformed headers and claims by unchecked exceptions.
      throw unauthorized("it is not a signed JWT with role, sub and exp");
    }
  }

  private long expiresMillis(JWTClaimsSet claims) throws BadJOSEException {
    long millis = claims.getExpirationTime().getTime();
    if (millis / 1000 >= MISTAKEN_EXP_FROM && millis / 1000 < MISTAKEN_EXP_TO) {
      throw new BadJOSEException("its exp is in milliseconds, and must be in seconds");
    }
    if (millis <= clock.millis()) {
      throw new BadJOSEException("Expired JWT");
    }
    return millis;
  }

  private List<? extends Key> keysFor(JWSHeader header, JWTClaimsSet claimed) {
    if (!JWSAlgorithm.HS256.equals(header.getAlgorithm())) {
      return List.of();
    }
    return rolesIn(claimed).stream()
        .map(role -> new SecretKeySpec(signingKey(role).getBytes(US_ASCII), "HmacSHA256"))
        .toList();
  }

  private static List<Role> rolesIn(JWTClaimsSet claims) {
    return Arrays.stream(Role.values())
        .filter(role -> role.claim().equals(claims.getClaim("role")))
        .toList();
  }

  private static AbreastException unauthorized(String reason) {
    return new AbreastException(ErrorCode.UNAUTHORIZED, "the token is not valid: " + reason);
  }
}
