package io.epochlog.connector.postgres.socket;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketException;
import javax.net.ssl.HandshakeCompletedListener;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/**
 * A TLS socket whose output passes a {@link StartupFilter}. It forwards the calls that the driver
 * makes.
 */
@SuppressWarnings("UnsynchronizedOverridesSynchronized") // The delegate synchronizes.
final class FilteredTlsSocket extends SSLSocket {
  private final SSLSocket delegate;
  private final SSLSocketFactory factory;

  FilteredTlsSocket(SSLSocket delegate, SSLSocketFactory factory) {
    this.delegate = delegate;
    this.factory = factory;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new StartupFilter(delegate.getOutputStream());
  }

  /** The driver reports an unreadable client key only if it has created the factory itself. */
  @Override
  public void startHandshake() throws IOException {
    delegate.startHandshake();
    if (factory instanceof LibPQFactory defaultFactory) {
      try {
        defaultFactory.throwKeyManagerException();
      } catch (PSQLException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return delegate.getInputStream();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }

  @Override
  public boolean isClosed() {
    return delegate.isClosed();
  }

  @Override
  public boolean isConnected() {
    return delegate.isConnected();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return delegate.getSoTimeout();
  }

  @Override
  public void setSoTimeout(int timeoutMillis) throws SocketException {
    delegate.setSoTimeout(timeoutMillis);
  }

  @Override
  public boolean getTcpNoDelay() throws SocketException {
    return delegate.getTcpNoDelay();
  }

  @Override
  public void setTcpNoDelay(boolean isEnabled) throws SocketException {
    delegate.setTcpNoDelay(isEnabled);
  }

  @Override
  public boolean getKeepAlive() throws SocketException {
    return delegate.getKeepAlive();
  }

  @Override
  public void setKeepAlive(boolean isEnabled) throws SocketException {
    delegate.setKeepAlive(isEnabled);
  }

  @Override
  public int getSendBufferSize() throws SocketException {
    return delegate.getSendBufferSize();
  }

  @Override
  public void setSendBufferSize(int size) throws SocketException {
    delegate.setSendBufferSize(size);
  }

  @Override
  public int getReceiveBufferSize() throws SocketException {
    return delegate.getReceiveBufferSize();
  }

  @Override
  public void setReceiveBufferSize(int size) throws SocketException {
    delegate.setReceiveBufferSize(size);
  }

  @Override
  public SSLSession getSession() {
    return delegate.getSession();
  }

  @Override
  public String getApplicationProtocol() {
    return delegate.getApplicationProtocol();
  }

  @Override
  public SSLParameters getSSLParameters() {
    return delegate.getSSLParameters();
  }

  @Override
  public void setSSLParameters(SSLParameters parameters) {
    delegate.setSSLParameters(parameters);
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return delegate.getSupportedCipherSuites();
  }

  @Override
  public String[] getEnabledCipherSuites() {
    return delegate.getEnabledCipherSuites();
  }

  @Override
  public void setEnabledCipherSuites(String[] suites) {
    delegate.setEnabledCipherSuites(suites);
  }

  @Override
  public String[] getSupportedProtocols() {
    return delegate.getSupportedProtocols();
  }

  @Override
  public String[] getEnabledProtocols() {
    return delegate.getEnabledProtocols();
  }

  @Override
  public void setEnabledProtocols(String[] protocols) {
    delegate.setEnabledProtocols(protocols);
  }

  @Override
  public void addHandshakeCompletedListener(HandshakeCompletedListener listener) {
    delegate.addHandshakeCompletedListener(listener);
  }

  @Override
  public void removeHandshakeCompletedListener(HandshakeCompletedListener listener) {
    delegate.removeHandshakeCompletedListener(listener);
  }

  @Override
  public boolean getUseClientMode() {
    return delegate.getUseClientMode();
  }

  @Override
  public void setUseClientMode(boolean isEnabled) {
    delegate.setUseClientMode(isEnabled);
  }

  @Override
  public boolean getNeedClientAuth() {
    return delegate.getNeedClientAuth();
  }

  @Override
  public void setNeedClientAuth(boolean isEnabled) {
    delegate.setNeedClientAuth(isEnabled);
  }

  @Override
  public boolean getWantClientAuth() {
    return delegate.getWantClientAuth();
  }

  @Override
  public void setWantClientAuth(boolean isEnabled) {
    delegate.setWantClientAuth(isEnabled);
  }

  @Override
  public boolean getEnableSessionCreation() {
    return delegate.getEnableSessionCreation();
  }

  @Override
  public void setEnableSessionCreation(boolean isEnabled) {
    delegate.setEnableSessionCreation(isEnabled);
  }
}
