package dev.abreast.protocol;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Host names with an underscore, as containers often have, which the JDK's HTTP client refuses. */
public final class HostNames {
  private static final Pattern AUTHORITY = Pattern.compile("([\\w.-]*_[\\w.-]*)(?::(\\d{1,5}))?");

  private HostNames() {}

  public static boolean hasUnderscore(URI url) {
    Matcher authority = AUTHORITY.matcher(String.valueOf(url.getRawAuthority()));
    return authority.matches()
        && (authority.group(2) == null || Integer.parseInt(authority.group(2)) <= 0xffff);
  }

  /** The URL with an address in the place of such a name. Looking that up may block. */
  public static URI resolved(URI url) throws IOException {
    Matcher authority = AUTHORITY.matcher(String.valueOf(url.getRawAuthority()));
    if (!authority.matches()) {
      return url;
    }
    if (url.getScheme().matches("(?i)https|wss")) {
      throw new IOException("a certificate can't name a host with an underscore; use another name");
    }
    InetAddress found = InetAddress.getByName(authority.group(1));
    String host = found.getHostAddress();
    return URI.create(
        url.toString()
            .replaceFirst(
                Pattern.quote(authority.group(1)),
                found instanceof Inet6Address ? "[" + host + "]" : host));
  }
}
