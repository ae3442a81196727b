# Build in the unpacked archive: docker build --file deploy/Dockerfile --tag probekv:1.3.0 .
FROM eclipse-temurin:17-jdk
COPY bin /opt/probekv/bin
COPY conf /opt/probekv/conf
COPY lib /opt/probekv/lib
RUN install --directory --owner 10001 --group 10001 --mode 0700 /data
ENV PATH=/opt/probekv/bin:$PATH
USER 10001:10001
EXPOSE 7400 7401 7402
ENTRYPOINT ["/opt/probekv/bin/probekv"]
