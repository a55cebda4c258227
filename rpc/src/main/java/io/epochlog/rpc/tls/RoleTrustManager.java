package io.epochlog.rpc.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Accepts certificates that a trusted authority issued for one cluster and one of some roles. */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager authorities;
  private final String clusterId;
  private final Set<Role> peerRoles;

  RoleTrustManager(X509TrustManager authorities, String clusterId, Set<Role> peerRoles) {
    this.authorities = authorities;
    this.clusterId = clusterId;
    this.peerRoles = Set.copyOf(peerRoles);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkIdentity(chain[0]);
    authorities.checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkIdentity(chain[0]);
    authorities.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.getAcceptedIssuers();
  }

  private void checkIdentity(X509Certificate certificate) throws CertificateException {
    Identity peer = Identity.readCertificate(certificate);
    if (!peer.clusterId().equals(clusterId)) {
      throw new CertificateException(
          peer + " belongs to cluster " + peer.clusterId() + ", expected " + clusterId);
    }
    if (!peerRoles.contains(peer.role())) {
      throw new CertificateException(
          peer
              + " has none of the roles "
              + peerRoles.stream().map(Role::getName).sorted().toList());
    }
  }
}
