package dev.abreast.replication.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.raft.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PeerNetworkTest {
  private static final PeerSecurity SECRET = PeerSecurity.withSecret("first".getBytes(UTF_8));

  private final List<PeerNetwork> networks = new ArrayList<>();
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private volatile String joined;
  private volatile boolean hasRoom = true;
  @TempDir Path folder;

  @AfterEach
  void closeNetworks() {
    networks.forEach(PeerNetwork::close);
  }

  @Test
  void messagesSentBeforeTheLinkOpensArriveWholeAndInOrder() throws Exception {
    Link link = dial(SECRET, "a", echo(SECRET, "a"));
    byte[] large = new byte[5 << 20];
    new Random(1).nextBytes(large);
    link.send(new byte[] {1}, new byte[] {2, 3});
    link.send(large);
    link.send();
    assertThat(events.take()).isEqualTo(new byte[] {1, 2, 3});
    assertThat(events.take()).isEqualTo(large);
    assertThat(events.take()).isEqualTo(new byte[0]);
  }

  @Test
  void ofALongMessageThatHasNoRoomOnlyTheStartIsKept() throws Exception {
    hasRoom = false;
    Link link = dial(SECRET, "a", echo(SECRET, "a"));
    byte[] large = new byte[5 << 20];
    new Random(1).nextBytes(large);
    link.send(large);
    link.send(new byte[] {7});
    assertThat(events.take()).isEqualTo(Arrays.copyOf(large, 32));
    assertThat(events.take()).isEqualTo(new byte[] {7});
  }

  @Test
  void shortMessagesStayWholeAndInOrderWhileTheSocketIsFull() throws Exception {
    Link link = dial(SECRET, "a", echo(SECRET, "a"));
    link.send();
    assertThat(events.take()).isEqualTo(new byte[0]);
    var mayRead = new CompletableFuture<Void>();
    networks.getFirst().execute(mayRead::join);

    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      sent.add(new byte[random.nextInt(SharedSocket.MAX_MESSAGE_BYTES)]);
      random.nextBytes(sent.getLast());
      link.send(sent.getLast());
      if (i == 400) {
        mayRead.complete(null);
      }
    }

    for (byte[] message : sent) {
      assertThat(events.take()).isEqualTo(message);
    }
  }

  @Test
  void aSenderHearsOfEachMessageThatHasBeenWrittenOrDropped() throws Exception {
    Link link = dial(SECRET, "a", echo(SECRET, "a"));
    Semaphore gone = new Semaphore(0);
    link.send(new byte[1][1], gone::release);
    link.send(new byte[1][5 << 20], gone::release);
    gone.acquire(2);

    var mayRead = new CompletableFuture<Void>();
    networks.getFirst().execute(mayRead::join);
    for (int mebibytes = 1; mebibytes <= 8; mebibytes++) {
      link.send(new byte[1][mebibytes << 20], gone::release);
    }
    link.close();
    link.send(new byte[1][1], gone::release);
    gone.acquire(9);
    mayRead.complete(null);
    networks.getLast().close();
    assertThat(gone.availablePermits()).isZero();
  }

  @Test
  void theOtherEndSeesAnOpenLinkCloseWithItsNetwork() throws Exception {
    dial(SECRET, "a", echo(SECRET, "a")).send();
    assertThat(events.take()).isEqualTo(new byte[0]);

    networks.getFirst().close();

    assertThat(events.take()).isEqualTo("it closed the link");
  }

  @Test
  void aNodeWithNoClusterYetLearnsTheOthersId() throws Exception {
    Link link = dial(SECRET, null, echo(SECRET, "a"));
    link.send(new byte[] {1});
    assertThat(events.take()).isEqualTo(new byte[] {1});
    assertThat(link.remoteClusterId()).isEqualTo("a");
  }

  @Test
  void anotherSecretIsRefused() throws Exception {
    dial(PeerSecurity.none(), "a", echo(SECRET, "a")).send(new byte[] {1});
    assertThat(events.take()).asString().contains("cluster secret");
  }

  @Test
  void eachStepOfAChangeOfSecretLinksWithTheNext() throws Exception {
    byte[] old = "first".getBytes(UTF_8);
    byte[] fresh = "second".getBytes(UTF_8);
    List<PeerSecurity> steps =
        List.of(
            SECRET,
            SECRET.alsoAccepting(fresh),
            PeerSecurity.withSecret(fresh).alsoAccepting(old),
            PeerSecurity.withSecret(fresh));
    for (int i = 1; i < steps.size(); i++) {
      dial(steps.get(i - 1), "a", echo(steps.get(i), "a")).send(new byte[] {1});
      assertThat(events.take()).isEqualTo(new byte[] {1});
      dial(steps.get(i), "a", echo(steps.get(i - 1), "a")).send(new byte[] {2});
      assertThat(events.take()).isEqualTo(new byte[] {2});
    }
    dial(SECRET, "a", echo(steps.getLast(), "a")).send(new byte[] {3});
    assertThat(events.take()).asString().contains("cluster secret");
  }

  @Test
  void anotherClusterIsRefused() throws Exception {
    dial(SECRET, "b", echo(SECRET, "a")).send(new byte[] {1});
    assertThat(events.take()).asString().contains("cluster a", "cluster b");
  }

  @Test
  void anOpenLinkIsClosedOnceItsEndJoinsAnotherCluster() throws Exception {
    Link link = dial(SECRET, null, echo(SECRET, "a"));
    link.send(new byte[] {1});
    assertThat(events.take()).isEqualTo(new byte[] {1});

    joined = "b";
    link.send(new byte[] {2});

    assertThat(events.take()).asString().contains("cluster a", "cluster b");
    assertThat(link.isForeign()).isTrue();
  }

  @Test
  void aDialToNobodyIsReportedClosed() throws Exception {
    dial(SECRET, "a", Ports.free());
    assertThat(events.take()).isEqualTo("connection refused");
  }

  @Test
  void aClientOfAnotherProtocolIsHungUpOn() throws Exception {
    Address address = echo(SECRET, "a");
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSize(44);
    }
  }

  @Test
  void idleStrangersGiveWayToAPeerAndLeaveOpenLinksAlone() throws Exception {
    Address address = echo(SECRET, "a");
    Link early = dial(SECRET, "a", address);
    early.send(new byte[] {1});
    assertThat(events.take()).isEqualTo(new byte[] {1});
    List<Socket> strangers = new ArrayList<>();
    try {
      for (int i = 0; i <= PeerNetwork.MAX_STRANGERS; i++) {
        strangers.add(new Socket(address.host(), address.port()));
        strangers.getLast().getInputStream().readNBytes(44);
      }
      // Sooner than any link is given up for its silence.
      strangers.getFirst().setSoTimeout(1_000);
      assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
      dial(SECRET, "a", address).send(new byte[] {2});
      assertThat(events.take()).isEqualTo(new byte[] {2});
      early.send(new byte[] {3});
      assertThat(events.take()).isEqualTo(new byte[] {3});
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  @Test
  void tlsWorksBetweenNodesWithUnrelatedCertificates() throws Exception {
    dial(withTls("one"), "a", echo(withTls("two"), "a")).send(new byte[] {1});
    assertThat(events.take()).isEqualTo(new byte[] {1});
  }

  @Test
  void aNodeWithTlsRefusesOneWithout() throws Exception {
    dial(SECRET, "a", echo(withTls("one"), "a")).send(new byte[] {1});
    assertThat(events.take()).isInstanceOf(String.class);
  }

  @Test
  void addressesAreCheckedWhenRead() {
    assertThat(Address.parse("db_1:7400").feed()).isEqualTo(new Address("db_1", 7402));
    assertThat(Address.parse("[::1]:7400")).hasToString("[::1]:7400");
    for (String bad : List.of("", "db", ":1", "db:", "db:65534", "http://db:1", "db:1/x")) {
      assertThatThrownBy(() -> Address.parse(bad)).hasMessageContaining("HOST:PORT");
    }
    assertThatThrownBy(() -> Address.parse("::1:7400")).hasMessageContaining("in brackets");
  }

  private Address echo(PeerSecurity security, String clusterId) throws IOException {
    Address address = Ports.free();
    network(security, clusterId)
        .listen(
            address,
            _ ->
                new Link.Listener() {
                  @Override
                  public void onMessage(Link link, byte[] message) {
                    link.send(message);
                  }

                  @Override
                  public boolean reserve(int bytes) {
                    return hasRoom;
                  }

                  @Override
                  public void onSkipped(byte[] start) {
                    events.add(start);
                  }

                  @Override
                  public void onClose(Link link, String reason) {}
                });
    return address;
  }

  private Link dial(PeerSecurity security, String clusterId, Address to) {
    return network(security, clusterId)
        .dial(
            to,
            new Link.Listener() {
              @Override
              public void onMessage(Link link, byte[] message) {
                events.add(message);
              }

              @Override
              public void onClose(Link link, String reason) {
                events.add(reason);
              }
            });
  }

  private PeerNetwork network(PeerSecurity security, String clusterId) {
    networks.add(
        new PeerNetwork("peer-test", security, () -> clusterId == null ? joined : clusterId));
    return networks.getLast();
  }

  private PeerSecurity withTls(String name) throws Exception {
    Path store = folder.resolve(name + ".p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", name, "-dname", "CN=" + name));
    command.addAll(List.of("-keystore", store.toString(), "-storepass", "for-test"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    char[] password = "for-test".toCharArray();
    KeyStore keys = KeyStore.getInstance(store.toFile(), password);
    return SECRET.withTls(
        pem(name + ".crt", "CERTIFICATE", keys.getCertificate(name).getEncoded()),
        pem(name + ".key", "PRIVATE KEY", keys.getKey(name, password).getEncoded()));
  }

  private Path pem(String file, String kind, byte[] der) throws IOException {
    return Files.writeString(
        folder.resolve(file),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(kind, Base64.getMimeEncoder().encodeToString(der), kind));
  }
}
