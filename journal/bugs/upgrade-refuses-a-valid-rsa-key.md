# An upgraded node refused an RSA key that 0.7.0 served with

## Who found it
The tester of what apply depends on, a model.

## How it showed
A node whose key had a public exponent of 41 bits exited at its start, with "PrivateKey type not supported PKCS#8".

## Cause
`TlsFiles` gave every RSA key to BoringSSL, which takes only short exponents.

## Fix
It tries the pair with BoringSSL, and uses the JDK's provider if that refuses it.

## Test
`SecurityTest.anRsaKeyWithALongExponentIsServed`.

## Cost
Handshakes with such a key cost what they did in 0.7.0.
