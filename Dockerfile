# One image for every role. See "In a container" in docs/keepers.md.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -ldflags='-s -w' -o /image/holdfast ./cmd/holdfast \
 && CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -C s3 -trimpath -ldflags='-s -w' -o /image/holdfast-s3 ./cmd/holdfast-s3 \
 && mkdir /data && mkdir -m 1777 /image/tmp

# The program is static and trusts only its network's key, so it needs nothing else.
FROM scratch
# A folder that is copied by its own name loses its mode, and any user must be able to write to /tmp.
COPY --from=build /image/ /
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
VOLUME /data
# Docker makes an empty volume in place of a missing disk, and no new host must begin there.
ENV HOLDFAST_EMPTY_DIR=refuse
# A keeper, a host, a gateway.
EXPOSE 7400-7402 7500 8080
ENTRYPOINT ["/holdfast"]
CMD ["--help"]
