package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/proof"
)

// keyChainFileName holds one frame with a KeyChain. The deals of its keys may be in the cold directory.
const keyChainFileName = "key-chain"

// keyCacheFile keeps the links of the beacon's keys. A file that is missing, damaged or of another network counts as empty.
type keyCacheFile struct {
	config *Config
	mutex  sync.Mutex
	cache  proof.KeyCache
	// isLoaded is false until the file has been read.
	isLoaded bool
	// unprovableKey is the last beacon key without a link. Only cacheCurrentKey uses it.
	unprovableKey []byte
}

func (f *keyCacheFile) getPath() string {
	return f.config.FS.PathJoin(f.config.DataDirectory, keyChainFileName)
}

func (f *keyCacheFile) getCache() proof.KeyCache {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isLoaded {
		stored, err := f.readCache()
		f.cache, f.isLoaded = stored, err == nil
	}
	return f.cache
}

// readCache returns an error only for a failed read.
func (f *keyCacheFile) readCache() (cache proof.KeyCache, _ error) {
	file, err := f.config.FS.Open(f.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return cache, nil
	} else if err != nil {
		return cache, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	encoded, frameErr := history.ReadFrame(bytes.NewReader(content), 0)
	if chain := new(apiv1.KeyChain); frameErr == nil && chain.UnmarshalVT(encoded) == nil && chain.Genesis.EqualVT(f.config.Genesis) {
		cache, _ = proof.NewKeyCache(chain)
	}
	return cache, err
}

// addKeys leaves the cache as it is if the file cannot be read or written, so that a later proof tries again.
func (f *keyCacheFile) addKeys(used proof.KeyCache) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	merged, isChanged := f.cache.Merge(used)
	if !isChanged || !f.isLoaded {
		return
	}
	encoded, _ := merged.GetKeyChain(f.config.Genesis).MarshalVT() // The generated encoder has no failure path.
	if err := historystore.WriteFile(f.config.FS, f.getPath(), history.AppendFrame(nil, 0, encoded)); err != nil {
		f.config.Logger.Warn("cannot save the key chain, so proofs will read old records", "error", err)
		return
	}
	f.cache = merged
}

// cacheCurrentKey proves the newest round if its key is new, which is while the deals of that key are still local.
func (s *service) cacheCurrentKey(ctx context.Context) {
	checkpoint := s.ledger.summary.Load().checkpoint
	if checkpoint == nil || s.keys.getCache().HasKey(checkpoint.PublicKey) || bytes.Equal(checkpoint.PublicKey, s.keys.unprovableKey) ||
		s.waitForArchive(ctx) != nil {
		return
	}
	if _, err := s.runProofBuilder(func(builder *proof.Builder) error {
		_, err := builder.ProveRound(checkpoint.Round, checkpoint.RecordCount-1)
		return err
	}); errors.Is(err, proof.ErrUnprovable) {
		s.keys.unprovableKey = checkpoint.PublicKey
	}
}
