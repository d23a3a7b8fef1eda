package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// The introductions file is a FileHeader and one record for each Introduction.
const (
	introductionsName         = "introductions"
	introductionsChecksumSeed = 0x736a696e // "sjin"
)

// ReadIntroductions returns those that are intact. The other replicas issue the rest again.
func (s *Store) ReadIntroductions() ([]*replicapb.Introduction, error) {
	content, err := s.readFile(introductionsName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return DecodeIntroductions(bytes.NewReader(content), s.network), nil
}

func (s *Store) readFile(name string) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// DecodeIntroductions returns the intact part of the output of EncodeIntroductions.
func DecodeIntroductions(source io.Reader, network protocol.NetworkID) (introductions []*replicapb.Introduction) {
	decoder := recordDecoder{source: source, checksum: introductionsChecksumSeed}
	if _, err := decoder.readFileHeader(network); err != nil {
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
	content, err := EncodeIntroductions(s.network, introductions...)
	if err != nil {
		return err
	}
	return s.replaceFile(introductionsName, content)
}

// EncodeIntroductions returns the content of an introductions file.
func EncodeIntroductions(network protocol.NetworkID, introductions ...*replicapb.Introduction) ([]byte, error) {
	encoder := recordEncoder{checksum: introductionsChecksumSeed}
	buffer, err := encoder.appendMessage(nil, newFileHeader(network, consensus.SnapshotMetadata{}))
	for _, introduction := range introductions {
		if err == nil {
			buffer, err = encoder.appendMessage(buffer, introduction)
		}
	}
	return buffer, err
}
