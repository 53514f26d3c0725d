// Moves one file to another volume. journal/moving-images.md has the steps, and what a cut leaves.
//
// The copy is made under a hidden name, and an attribute says whose copy it is. Both files share a
// checkpoint, so a later attempt sees which has been written since. The source is deleted only if
// it has not, and no VM names it.
#pragma once

#include "cli/backup/jobs.h"
#include "cli/backup/vms.h"
#include "cli/move/image_copy.h"

namespace atsfs::cli::move {

struct FileMove {
  backup::SourceFile source;
  fs::path target;
  std::optional<backup::Definition> vm{};  // of this host, that has the source, overlay or target

  fs::path overlay() const { return overlay_of(source.path()); }
  fs::path draft() const;
};

struct MoveContext : CopyContext {
  const backup::SourceVolume& to;
  const backup::JobBoard& board;  // of the old volume
};

// Nothing while another command is moving it.
Result<std::optional<backup::Claim>> claim_move(const backup::JobBoard& board,
                                                const backup::SourceVolume& volume, FileId source);
// Whether the file at `target` is the copy of that source.
bool is_copy_of(const backup::SourceVolume& volume, FileId source, const fs::path& target);
// Changes nothing.
Status check_move(const FileMove& move);
// Only its snapshots, so that its clones can be moved before it.
Status prepare_template(const FileMove& move, const MoveContext& context);
Status move_file(const FileMove& move, const MoveContext& context);

// A source is given a hidden name before it is deleted. This is the name that it had.
Result<std::optional<std::string>> former_name_of(const fs::path& hidden);
// For whoever has its claim. Goes on with the deletion if that had been decided, and otherwise
// gives the name back.
Status finish_retiring(const backup::SourceVolume& volume, const fs::path& hidden,
                       const fs::path& target);

}  // namespace atsfs::cli::move
