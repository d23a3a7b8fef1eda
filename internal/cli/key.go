package cli

import "github.com/streamjury/streamjury/internal/platform/keyfile"

type keyCommands struct {
	Generate keyGenerateCommand `cmd:"" help:"Write a new private key with mode 0600 and print its public key."`
	Show     keyShowCommand     `cmd:"" help:"Print the public key of a key file. The case of its letters is a checksum."`
}

type keyGenerateCommand struct {
	File string `arg:"" help:"File to create. An existing file is never replaced."`
}

func (c *keyGenerateCommand) Run(s *session) error {
	key, err := keyfile.Generate(c.File)
	if err != nil {
		return err
	}
	return s.printValue("public_key", key.Public().FormatWithChecksum())
}

type keyShowCommand struct {
	File string `arg:"" help:"Key file."`
}

func (c *keyShowCommand) Run(s *session) error {
	key, err := keyfile.Load(c.File)
	if err != nil {
		return usageError{err}
	}
	return s.printValue("public_key", key.Public().FormatWithChecksum())
}
