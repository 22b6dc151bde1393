package objects

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

func newLifecycleCommand() *cobra.Command {
	var list *cobra.Command
	list = newBucketCommand("list", "List the rules of a bucket",
		func(ctx context.Context, cluster *client.Client, bucket string) error {
			properties, err := cluster.GetBucketProperties(ctx, bucket)
			if err != nil {
				return err
			}
			return writeRules(list.OutOrStdout(), properties.LifecycleRules)
		})
	return cli.NewGroup("lifecycle", "Manage the rules that delete old objects and versions",
		list, newRuleSetCommand(), newRuleRemoveCommand())
}

func newRuleSetCommand() *cobra.Command {
	var rule client.LifecycleRule
	var tags map[string]string
	var removesMarkers bool
	command := newBucketCommand("set", "Add a rule, or replace the one with its ID",
		func(ctx context.Context, cluster *client.Client, bucket string) error {
			for _, name := range slices.Sorted(maps.Keys(tags)) {
				rule.Tags = append(rule.Tags, client.Tag{Name: name, Value: tags[name]})
			}
			if removesMarkers {
				rule.RemovesDeleteMarkers = &removesMarkers
			}
			return cluster.UpdateLifecycle(ctx, bucket, func(rules []client.LifecycleRule) ([]client.LifecycleRule, error) {
				return append(removeRule(rules, rule.ID), rule), nil
			})
		})
	flags := command.Flags()
	addRuleIDFlag(command, &rule.ID)
	addNonemptyFlag(command, "prefix", &rule.Prefix, "apply only to the keys that start with `PREFIX`")
	flags.StringToStringVar(&tags, "tag", nil, "apply only to the objects with this `NAME=VALUE`; may be repeated")
	flags.Uint32Var(&rule.ExpirationDays, "expiration-days", 0, "delete current versions at this age")
	flags.Uint32Var(&rule.NoncurrentDays, "noncurrent-days", 0, "destroy versions that have been noncurrent for this long")
	flags.Uint32Var(&rule.KeptNoncurrentCount, "keep-noncurrent", 0, "spare this many noncurrent versions of each key")
	flags.Uint32Var(&rule.AbortUploadDays, "abort-upload-days", 0, "abort multipart uploads at this age")
	flags.BoolVar(&removesMarkers, "remove-markers", false, "remove a delete marker that is its key's only version")
	return command
}

func newRuleRemoveCommand() *cobra.Command {
	var id string
	command := newBucketCommand("rm", "Remove a rule", func(ctx context.Context, cluster *client.Client, bucket string) error {
		return cluster.UpdateLifecycle(ctx, bucket, func(rules []client.LifecycleRule) ([]client.LifecycleRule, error) {
			otherRules := removeRule(rules, id)
			if len(otherRules) == len(rules) {
				return nil, fmt.Errorf("bucket %q has no rule with the ID %q", bucket, id)
			}
			return otherRules, nil
		})
	})
	addRuleIDFlag(command, &id)
	return command
}

func addRuleIDFlag(command *cobra.Command, id *string) {
	addNonemptyFlag(command, "id", id, "the `ID` of the rule")
	command.MarkFlagsOneRequired("id")
}

func removeRule(rules []client.LifecycleRule, id string) []client.LifecycleRule {
	return slices.DeleteFunc(rules, func(rule client.LifecycleRule) bool { return rule.ID == id })
}

func writeRules(output io.Writer, rules []client.LifecycleRule) error {
	for _, rule := range rules {
		fields := []string{fmt.Sprintf("id=%q prefix=%q", rule.ID, rule.Prefix)}
		for _, tag := range rule.Tags {
			fields = append(fields, fmt.Sprintf("tag=%q", tag.Name+"="+tag.Value))
		}
		for _, field := range []struct {
			isPresent bool
			text      string
		}{
			{rule.IsDisabled, "disabled"},
			{rule.SizeGreaterThan != nil, fmt.Sprint("size>", aws.ToInt64(rule.SizeGreaterThan))},
			{rule.SizeLessThan != nil, fmt.Sprint("size<", aws.ToInt64(rule.SizeLessThan))},
			{rule.ExpirationDays > 0, fmt.Sprint("expiration-days=", rule.ExpirationDays)},
			{!rule.ExpirationDate.IsZero(), "expiration-date=" + rule.ExpirationDate.Format(time.DateOnly)},
			{aws.ToBool(rule.RemovesDeleteMarkers), "remove-markers"},
			{rule.NoncurrentDays > 0, fmt.Sprint("noncurrent-days=", rule.NoncurrentDays)},
			{rule.KeptNoncurrentCount > 0, fmt.Sprint("keep-noncurrent=", rule.KeptNoncurrentCount)},
			{rule.AbortUploadDays > 0, fmt.Sprint("abort-upload-days=", rule.AbortUploadDays)},
		} {
			if field.isPresent {
				fields = append(fields, field.text)
			}
		}
		if _, err := fmt.Fprintln(output, strings.Join(fields, " ")); err != nil {
			return err
		}
	}
	return nil
}
