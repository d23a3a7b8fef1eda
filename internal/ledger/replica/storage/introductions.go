package storage

import (
	"bufio"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// The introductions file is a FileHeader and one record for each Introduction.
const (
	introductionsName         = "introductions"
	introductionsChecksumSeed = 0x736a696e // "sjin"
)

// ReadIntroductions returns those that are intact. The other replicas issue the rest again.
func (s *Store) ReadIntroductions() (introductions []*replicapb.Introduction) {
	file, err := s.fs.Open(s.getPath(introductionsName))
	if err != nil {
		return nil
	}
	defer file.Close()
	decoder := recordDecoder{source: bufio.NewReader(file), checksum: introductionsChecksumSeed}
	if _, err := decoder.readFileHeader(s.network); err != nil {
		return nil
	}
	for {
		introduction := new(replicapb.Introduction)
		if payload, err := decoder.readRecord(); err != nil || introduction.UnmarshalVT(payload) != nil {
			return introductions
		}
		introductions = append(introductions, introduction)
	}
}

// WriteIntroductions atomically replaces them. It may run concurrently with Write.
func (s *Store) WriteIntroductions(introductions []*replicapb.Introduction) error {
	encoder := recordEncoder{checksum: introductionsChecksumSeed}
	buffer, err := encoder.appendMessage(nil, newFileHeader(s.network, consensus.SnapshotMetadata{}))
	for _, introduction := range introductions {
		if err == nil {
			buffer, err = encoder.appendMessage(buffer, introduction)
		}
	}
	if err != nil {
		return err
	}
	return s.replaceFile(introductionsName, buffer)
}
