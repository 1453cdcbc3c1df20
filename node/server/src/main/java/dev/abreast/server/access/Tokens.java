package dev.abreast.server.access;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.StoredJson;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mints and checks client tokens. The cluster's own are HS256 JWTs with {@code role}, {@code sub}
 * and {@code exp}. An identity provider's are signed with one of its keys.
 *
 * <p>Each role has its own signing key, so a backend that holds the key for {@code console} can
 * make no other token, and can't pose as a node. Safe for any thread.
 */
@SuppressWarnings("JavaUtilDate") // The JWT library speaks Date.
public final class Tokens {
  private static final int MAX_TOKEN_CHARS = 8192;

  /** The years 2020 to 2100 in milliseconds. Such an {@code exp} would never come, in seconds. */
  private static final long MISTAKEN_EXP_FROM = 1_577_836_800_000L;

  private static final long MISTAKEN_EXP_TO = 4_102_444_800_000L;

  /** A backend's clock may be ahead of the node's. There is no leeway on {@code exp}. */
  private static final int NOT_BEFORE_LEEWAY_SECONDS = 60;

  /** For each role, the key that it signs with, and then any other that it accepts. */
  private final Map<Role, List<String>> signingKeys = new EnumMap<>(Role.class);

  private final @Nullable Provider provider;
  private final InstantSource clock;
  private final DefaultJWTProcessor<SecurityContext> own = new DefaultJWTProcessor<>();
  private final DefaultJWTProcessor<SecurityContext> foreign = new DefaultJWTProcessor<>();

  public Tokens(Secret secret, InstantSource clock) {
    this(secret, null, null, null, clock);
  }

  /**
   * Checks a token's {@code aud} if there is an {@code audience}, which a provider needs. The
   * cluster's own tokens may leave that claim out.
   */
  public Tokens(
      Secret secret,
      @Nullable Secret otherSecret,
      @Nullable String audience,
      @Nullable Provider provider,
      InstantSource clock) {
    for (Role role : Role.values()) {
      signingKeys.put(
          role,
          Stream.concat(Stream.of(secret), Stream.ofNullable(otherSecret))
              .map(each -> HexFormat.of().formatHex(each.derive("abreast token 1 " + role.claim())))
              .toList());
    }
    this.provider = provider;
    this.clock = clock;
    own.setJWSTypeVerifier((_, _) -> {});
    // To the library, null among the audiences means that the claim may be absent.
    var ownOrNone = audience == null ? null : new HashSet<>(Arrays.asList(audience, null));
    own.setJWTClaimsSetVerifier(verifier(ownOrNone, null, Set.of("role", "sub", "exp")));
    own.setJWTClaimsSetAwareJWSKeySelector((header, claimed, _) -> keysFor(header, claimed));
    if (provider != null) {
      // A provider signs other things with the same keys, such as notices of a logout.
      foreign.setJWSTypeVerifier(
          new DefaultJOSEObjectTypeVerifier<>(
              null,
              JOSEObjectType.JWT,
              new JOSEObjectType("at+jwt"),
              new JOSEObjectType("application/at+jwt")));
      JWTClaimsSet issued = new JWTClaimsSet.Builder().issuer(provider.options.issuer()).build();
      foreign.setJWTClaimsSetVerifier(
          verifier(Collections.singleton(requireNonNull(audience)), issued, Set.of("sub", "exp")));
      foreign.setJWSKeySelector((header, _) -> provider.keysFor(header));
    }
  }

  /** The key for one role. Its text, as it stands, is the HS256 secret. */
  public String signingKey(Role role) {
    return requireNonNull(signingKeys.get(role)).getFirst();
  }

  /** A token that has {@code others} besides the three claims that each needs. */
  public String mint(
      Role role, String subject, Duration lifetime, Map<String, @Nullable Object> others) {
    var claims = new JWTClaimsSet.Builder();
    others.forEach(claims::claim);
    claims
        .claim("role", role.claim())
        .subject(subject)
        .expirationTime(Date.from(clock.instant().plus(lifetime)));
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    try {
      token.sign(new MACSigner(signingKey(role)));
    } catch (JOSEException e) {
      throw new IllegalStateException("a derived key is always long enough", e);
    }
    return token.serialize();
  }

  /**
   * Returns what the token allows, or throws {@code unauthorized}. It throws {@code unavailable}
   * for a provider's token until its keys have come.
   */
  public Grant verify(String token) {
    if (token.length() > MAX_TOKEN_CHARS) {
      throw unauthorized("it is longer than " + MAX_TOKEN_CHARS + " characters");
    }
    try {
      SignedJWT signed = SignedJWT.parse(token);
      if (provider != null && Provider.ALGORITHMS.contains(signed.getHeader().getAlgorithm())) {
        provider.requireKeys();
        JWTClaimsSet claims = foreign.process(signed, null);
        String roleClaim = provider.options.roleClaim();
        Role role =
            roleClaim == null ? Role.CONSOLE : highestRole(claimAt(roleClaim, claims.getClaims()));
        return grant(role, provider.options.issuer() + " " + claims.getSubject(), signed);
      }
      JWTClaimsSet claims = own.process(signed, null);
      return grant(highestRole(claims.getClaim("role")), claims.getSubject(), signed);
    } catch (AbreastException e) {
      throw e;
    } catch (BadJOSEException | JOSEException e) {
      throw unauthorized(String.valueOf(e.getMessage()));
    } catch (ParseException | RuntimeException e) {
      // The library reports some malformed headers and claims by unchecked exceptions.
      throw unauthorized("it is not a signed JWT with role, sub and exp");
    }
  }

  private Grant grant(Role role, String subject, SignedJWT token)
      throws BadJOSEException, ParseException {
    if (token.getJWTClaimsSet().getSubject() == null) {
      throw new BadJOSEException("its sub is null");
    }
    Map<String, @Nullable Object> claims = exactClaims(token.getPayload().toBytes());
    return Grant.of(role, subject, claims, expiresMillis(claims));
  }

  /** Reads claims as the log reads parameters. The JWT library would round long numbers. */
  private static Map<String, @Nullable Object> exactClaims(byte[] payload) throws BadJOSEException {
    Map<String, @Nullable Object> claims;
    try {
      claims = StoredJson.decodeParameters(payload, 0, payload.length);
    } catch (AbreastException unreadable) {
      throw new BadJOSEException("in its claims, " + unreadable.failure().message());
    }
    if (!Decimals.areExactIn(payload)) {
      throw new BadJOSEException(Decimals.TOO_LONG);
    }
    return claims;
  }

  private DefaultJWTClaimsVerifier<SecurityContext> verifier(
      @Nullable Set<String> audience, @Nullable JWTClaimsSet exactly, Set<String> required) {
    var verifier =
        new DefaultJWTClaimsVerifier<SecurityContext>(audience, exactly, required, null) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
    verifier.setMaxClockSkew(NOT_BEFORE_LEEWAY_SECONDS);
    return verifier;
  }

  private long expiresMillis(Map<String, @Nullable Object> claims) throws BadJOSEException {
    long millis = claims.get("exp") instanceof Number exp ? SECONDS.toMillis(exp.longValue()) : 0;
    if (millis / 1000 >= MISTAKEN_EXP_FROM && millis / 1000 < MISTAKEN_EXP_TO) {
      throw new BadJOSEException("its exp is in milliseconds, and must be in seconds");
    }
    if (millis <= clock.millis()) {
      throw new BadJOSEException("Expired JWT");
    }
    return millis;
  }

  private List<? extends Key> keysFor(JWSHeader header, JWTClaimsSet claimed) {
    Role role = Role.of(claimed.getClaim("role"));
    return role != null && JWSAlgorithm.HS256.equals(header.getAlgorithm())
        ? requireNonNull(signingKeys.get(role)).stream()
            .map(key -> new SecretKeySpec(key.getBytes(US_ASCII), "HmacSHA256"))
            .toList()
        : List.of();
  }

  /**
   * The claim with this name, or else the one at this path of names with dots between. A name may
   * have dots of its own, as a URL does, so the longest that is there counts.
   */
  private static @Nullable Object claimAt(String path, Map<?, ?> claims) {
    int end = path.length();
    while (end > 0 && !claims.containsKey(path.substring(0, end))) {
      end = path.lastIndexOf('.', end - 1);
    }
    Object claim = end > 0 ? claims.get(path.substring(0, end)) : null;
    if (end == path.length()) {
      return claim;
    }
    return claim instanceof Map<?, ?> inner ? claimAt(path.substring(end + 1), inner) : null;
  }

  /** Providers give one role or a list, and most of those mean nothing here. */
  private static Role highestRole(@Nullable Object claim) {
    Role highest = null;
    for (Object name :
        claim instanceof Collection<?> names ? names : Collections.singleton(claim)) {
      Role role = Role.of(name);
      highest = role != null && (highest == null || role.compareTo(highest) > 0) ? role : highest;
    }
    return highest == null ? Role.CONSOLE : highest;
  }

  private static AbreastException unauthorized(String reason) {
    return new AbreastException(ErrorCode.UNAUTHORIZED, "the token is not valid: " + reason);
  }
}
