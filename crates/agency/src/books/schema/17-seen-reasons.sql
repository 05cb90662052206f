-- For a round with confirmed rows, the reasons for holding each back that its author was shown, as JSON.
-- A proposal from before this version has none, and its approver is shown the reasons as they are then.
ALTER TABLE proposals ADD COLUMN seen_reasons TEXT;
