package io.epochlog.connector.iceberg;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsStorageCredentials;
import org.jspecify.annotations.Nullable;

/**
 * Selects S3 or the file system by each file's location. The job's options cannot decide this,
 * because the catalog chooses the location of a table.
 */
public final class WarehouseFileIo implements FileIO, SupportsStorageCredentials {
  private static final long serialVersionUID = 1L;
  private static final Pattern S3_SCHEME_PATTERN = Pattern.compile("(?i)s3[an]?://");
  private static final String S3_FILE_IO_NAME = "org.apache.iceberg.aws.s3.S3FileIO";

  private final LocalFileIo localIo = new LocalFileIo();
  private ImmutableMap<String, String> properties = ImmutableMap.of();
  private ImmutableList<StorageCredential> credentials = ImmutableList.of();

  /** Created on first use, so that a local table loads no class of the AWS SDK. */
  private @Nullable FileIO s3Io;

  static boolean isS3Location(String location) {
    return S3_SCHEME_PATTERN.matcher(location).lookingAt();
  }

  @Override
  public void initialize(Map<String, String> properties) {
    this.properties = ImmutableMap.copyOf(properties);
  }

  @Override
  public Map<String, String> properties() {
    return properties;
  }

  @Override
  public void setCredentials(List<StorageCredential> credentials) {
    this.credentials = ImmutableList.copyOf(credentials);
  }

  @Override
  public List<StorageCredential> credentials() {
    return credentials;
  }

  @Override
  public InputFile newInputFile(String location) {
    return selectIo(location).newInputFile(location);
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return selectIo(location).newInputFile(location, length);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    if (isS3Location(location)
        && UploadDirectory.INSTANCE
            .getPath()
            .toString()
            .equals(properties.get(UploadDirectory.PROPERTY))) {
      UploadDirectory.INSTANCE.createIfMissing();
    }
    return selectIo(location).newOutputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    selectIo(location).deleteFile(location);
  }

  @Override
  public synchronized void close() {
    if (s3Io != null) {
      s3Io.close();
    }
  }

  private synchronized FileIO selectIo(String location) {
    if (!isS3Location(location)) {
      return localIo;
    }
    if (s3Io == null) {
      s3Io = CatalogUtil.loadFileIO(S3_FILE_IO_NAME, properties, null, credentials);
    }
    return s3Io;
  }
}
