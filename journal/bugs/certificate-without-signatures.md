# A certificate whose key usage lacks signatures was refused

BoringSSL won't serve an EC certificate whose key usage leaves out `digitalSignature`. The JDK does under TLS 1.3, so release 0.7.0 did, and Node's clients accept it.
A node refused such a pair, and said that the key was not the certificate's.

Those certificates now stay with the JDK's TLS. `SocketOutletTest` has one.
