# A returned orphan blob spanned two failure domains

Seed 7000974 of `external-small-disks` failed `BlobsUseThreeHealthyDomains`. A blob was placed in two domains, and its reply was lost with the leader. About 25 s later another leader returned it to the writer, although three domains were healthy by then.

A leader now returns only blobs that span three domains. Any other stays open and empty until its generation ends, which costs one record.
