# Untried: it has not been built. Build it in the unpacked archive:
#   docker build -f deploy/Dockerfile -t abreast:0.12.0 .
# The archive's network library is for x86-64 alone.
FROM --platform=linux/amd64 eclipse-temurin:25-jdk
COPY bin /opt/abreast/bin
COPY lib /opt/abreast/lib
USER 10001
ENTRYPOINT ["/opt/abreast/bin/abreast"]
