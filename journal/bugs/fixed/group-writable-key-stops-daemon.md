# A key on a Kubernetes volume with an fsGroup stops the daemon at its second start

Status: fixed

**Found by** an independent test that applied the kubelet's `g+rw`.

**Fix.** Only access for users outside the file's group is refused. The group could already read the key, which is the greater right.

**Test.** `TestGenerateWritesPrivateFileAndNeverReplacesOne` in internal/platform/keyfile.
