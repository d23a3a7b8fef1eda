package config

import (
	"fmt"
	"math"
	"net"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// addressPlaceholder marks a flag that CheckAddresses checks.
const addressPlaceholder = "HOST:PORT"

var durationType = reflect.TypeFor[time.Duration]()

// ListMappers returns the options that read numbers, durations and keywords from flags and variables. kong's own would
// read 0100 as octal, and their errors name Go's types.
func ListMappers() []kong.Option {
	options := []kong.Option{kong.TypeMapper(durationType, kong.MapperFunc(decodeDuration)), kong.NamedMapper("keyword", kong.MapperFunc(decodeKeyword))}
	for _, kind := range []reflect.Kind{reflect.Uint16, reflect.Uint32, reflect.Uint64} {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
}

func getMaxValue(unsigned reflect.Type) uint64 { return math.MaxUint64 >> (64 - unsigned.Bits()) }

func decodeDecimal(context *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := context.Scan.PopValueInto("number", &text); err != nil {
		return err
	}
	number, err := strconv.ParseUint(text, 10, target.Type().Bits())
	if err != nil {
		return fmt.Errorf("expected a whole number from 0 to %d, in digits only, but got %q", getMaxValue(target.Type()), text)
	}
	target.SetUint(number)
	return nil
}

func decodeDuration(context *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := context.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("expected a duration with the unit ms, s, m or h, such as 30s or 24h, but got %q", text)
	}
	target.SetInt(int64(duration))
	return nil
}

// decodeKeyword accepts a member of an enum in any letter case.
func decodeKeyword(context *kong.DecodeContext, target reflect.Value) error {
	var text string
	err := context.Scan.PopValueInto("keyword", &text)
	target.SetString(strings.ToLower(text))
	return err
}

// CheckAddresses refuses a flag of the selected command that is no HOST:PORT, before the command binds or creates anything.
func CheckAddresses(context *kong.Context) error {
	for _, flag := range context.Flags() {
		if flag.PlaceHolder != addressPlaceholder || flag.Target.Kind() != reflect.String || flag.Target.IsZero() {
			continue
		}
		_, port, err := net.SplitHostPort(flag.Target.String())
		if err == nil {
			_, err = net.LookupPort("tcp", port)
		}
		if err != nil || port == "" || strings.ContainsAny(flag.Target.String(), " /") {
			return fmt.Errorf("%s is %q, expected HOST:PORT with a port up to 65535, such as 127.0.0.1:7200 or [::1]:7200", GetKey(flag), flag.Target.String())
		}
	}
	return nil
}

// describeExpectedForm says how to write flag's value in the file.
func describeExpectedForm(flag *kong.Flag) string {
	switch target := flag.Target.Type(); {
	case target == durationType:
		return `a duration in quotes, such as "30s"`
	case target.Kind() == reflect.Bool:
		return "true or false, without quotes"
	case flag.Target.CanUint():
		return fmt.Sprintf("a whole number from 0 to %d, in digits without quotes", getMaxValue(target))
	case flag.Target.CanInt():
		return "a whole number, in digits without quotes"
	case target.Kind() == reflect.Slice && target.Elem().Kind() == reflect.String:
		return `a list of strings, such as ["a", "b"]`
	case target.Kind() == reflect.Slice:
		return "a list of whole numbers, such as [4, 5]"
	case flag.Enum != "":
		return fmt.Sprintf("one of %q", flag.EnumSlice())
	case flag.PlaceHolder == addressPlaceholder:
		return `"HOST:PORT" in quotes`
	case flag.Tag.Type == "path":
		return `a path in quotes; use 'single quotes' around backslashes`
	}
	return "a string in quotes"
}
