package io.epochlog.rpc.config;

import java.nio.file.Path;

/**
 * The PEM files that identify one node or client.
 *
 * @param authorityFile the certificates of the trusted authorities
 * @param certificateFile the holder's certificate, which names its cluster and role
 * @param keyFile the holder's private key, in PKCS #8
 */
public record TlsFiles(Path authorityFile, Path certificateFile, Path keyFile) {}
