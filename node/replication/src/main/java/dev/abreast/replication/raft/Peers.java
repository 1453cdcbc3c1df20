package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.abreast.replication.peer.Address;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Voters' addresses in JRaft's spelling, and in the operator's. */
final class Peers {
  private Peers() {}

  static PeerId id(Address address) {
    return new PeerId(address.host(), address.port());
  }

  static List<PeerId> ids(Collection<Address> addresses) {
    return addresses.stream().map(Peers::id).toList();
  }

  static Address address(Endpoint endpoint) {
    return new Address(endpoint.getIp(), endpoint.getPort());
  }

  static List<Address> addresses(@Nullable List<PeerId> ids) {
    return ids == null ? List.of() : ids.stream().map(id -> address(id.getEndpoint())).toList();
  }

  static List<Address> parse(List<String> texts) {
    return texts.stream().map(Address::parse).toList();
  }

  static List<String> texts(Collection<Address> addresses) {
    return addresses.stream().map(Address::toString).toList();
  }

  static String list(Collection<Address> addresses) {
    return String.join(", ", texts(addresses));
  }

  /** Reads what {@link #list} wrote. */
  static List<Address> parseList(String text) {
    return text.isEmpty() ? List.of() : parse(List.of(text.split(",", -1)));
  }

  static int majorityOf(Collection<Address> voters) {
    return voters.size() / 2 + 1;
  }
}
